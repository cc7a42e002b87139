sources:
  - name: site
    schema: druid
    tables:
      - name: visits
models:
  - name: countries
    columns:
      - name: country
        data_tests: [unique, not_null]
