#!/usr/bin/env python3
"""Runs promise_without_the_catalog.py with three coordinators, so that brokers poll a quorum. Its one argument is a seed."""
import pathlib
import runpy

runpy.run_path(str(pathlib.Path(__file__).with_name("promise_without_the_catalog.py")), {"COORDINATORS": 3})
