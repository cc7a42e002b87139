//! IP addresses. An IPv4 address is a dotted string or a long, and an IPv6 address a string.

use super::scalar::{Call, Definition, define};
use crate::error::invalid;
use baton_types::{
    ColumnType::{Boolean, Long, String as Text},
    Value,
};
use datafusion::error::Result;
use std::net::{Ipv4Addr, Ipv6Addr};

pub const FUNCTIONS: &[Definition] = &[
    define("ipv4_parse", &[Text], 1..=1, Long, |c| Ok(ipv4(c).map_or(Value::Null, |it| Value::Long(it.into()))))
        .taking_any_type(0..1),
    define("ipv4_stringify", &[Text], 1..=1, Text, |c| {
        Ok(ipv4(c).map_or(Value::Null, |it| Value::String(Ipv4Addr::from(it).to_string())))
    })
    .taking_any_type(0..1),
    define("ipv4_match", &[Text, Text], 2..=2, Boolean, |c| {
        Ok(Value::Boolean(c.parsed(1, Subnet::ipv4)?.contains(ipv4(c).map(u128::from))))
    })
    .taking_any_type(0..1)
    .taking_nulls(),
    define("ipv6_match", &[Text, Text], 2..=2, Boolean, |c| {
        Ok(Value::Boolean(c.parsed(1, Subnet::ipv6)?.contains(parse_ipv6(c.text(0)))))
    })
    .taking_nulls(),
];

/// Whether `text` is a subnet that the function with this name takes.
pub fn is_subnet(function: &str, text: &str) -> bool {
    if function == "ipv4_match" { Subnet::ipv4(text) } else { Subnet::ipv6(text) }.is_ok()
}

/// Returns the call's first argument as an IPv4 address, or `None` if it is not a valid one.
fn ipv4(call: &Call) -> Option<u32> {
    match call.optional_text(0) {
        Some(text) => parse_ipv4(text),
        None => call.optional_long(0)?.try_into().ok(),
    }
}

/// Unlike the standard library's parser, this takes leading zeros, as Druid does. They do not make a number octal.
fn parse_ipv4(text: &str) -> Option<u32> {
    let mut parts = text.trim().split('.');
    let mut octets = [0; 4];
    for octet in &mut octets {
        *octet = parts.next().filter(|part| !part.starts_with('+'))?.parse().ok()?;
    }
    parts.next().is_none().then(|| u32::from_be_bytes(octets))
}

fn parse_ipv6(text: &str) -> Option<u128> {
    text.trim().parse::<Ipv6Addr>().ok().map(u128::from)
}

struct Subnet {
    address: u128,
    /// The bits in which all addresses of the subnet agree.
    mask: u128,
}

impl Subnet {
    /// Takes `10.0.0.0/8` or `10.0.0.0/255.0.0.0`.
    fn ipv4(text: &str) -> Result<Self> {
        Self::parse(text, Ipv4Addr::BITS, |text| parse_ipv4(text).map(u128::from))
            .ok_or_else(|| invalid(format!("{text:?} is not a subnet; write it like 192.168.0.0/16")))
    }

    fn ipv6(text: &str) -> Result<Self> {
        Self::parse(text, Ipv6Addr::BITS, parse_ipv6)
            .ok_or_else(|| invalid(format!("{text:?} is not a subnet; write it like 2001:db8::/32")))
    }

    fn parse(text: &str, bits: u32, parse_address: fn(&str) -> Option<u128>) -> Option<Self> {
        let (address, prefix) = text.split_once('/')?;
        let mask = match prefix.parse::<u32>() {
            Ok(length) => u128::MAX.checked_shl(bits.checked_sub(length)?).unwrap_or(0),
            Err(_) => parse_address(prefix)?,
        };
        Some(Self { address: parse_address(address)?, mask })
    }

    /// As in Druid, what is not an address, even a null, is in no subnet.
    fn contains(&self, address: Option<u128>) -> bool {
        address.is_some_and(|address| (address ^ self.address) & self.mask == 0)
    }
}
