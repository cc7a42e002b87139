//! Reads the names and dates of an X.509 certificate, and says when its end is near. Whether it is trusted is for TLS to say.

use baton_types::{Millis, time};
use std::net::IpAddr;
use yasna::{ASN1Error, ASN1ErrorKind, ASN1Result, Tag, parse_der};

/// An operator is warned this long before a certificate expires.
const WARNING_PERIOD: Millis = 30 * time::DAY;
/// A short-lived certificate is renewed often, so its warning period is at most its life divided by this.
const LIFE_PER_WARNING: Millis = 6;
/// The object identifier of the extension `subjectAltName`, with its tag and length.
const ALTERNATIVE_NAMES: [u8; 5] = [6, 3, 85, 29, 17];
/// The tags of a certificate's extensions, and of the two kinds of name that hosts have (RFC 5280).
const EXTENSIONS: u64 = 3;
const DNS_NAME: u64 = 2;
const IP_ADDRESS: u64 = 7;

#[derive(Clone, Debug)]
pub struct Certificate {
    /// The encoded names of who signed it, and of whom it is for.
    pub issuer: Vec<u8>,
    pub subject: Vec<u8>,
    valid_from: Millis,
    pub expires: Millis,
    pub hosts: Vec<String>,
}

/// The encoded items of a sequence.
fn items(der: &[u8]) -> ASN1Result<Vec<Vec<u8>>> {
    parse_der(der, |reader| reader.collect_sequence_of(|item| item.read_der()))
}

fn instant(der: &[u8]) -> ASN1Result<Millis> {
    let short = parse_der(der, |reader| Ok(*reader.read_utctime()?.datetime()));
    let time = short.or_else(|_| parse_der(der, |reader| Ok(*reader.read_generalized_time()?.datetime())))?;
    Ok(time.unix_timestamp() * 1_000)
}

fn hosts_in(extensions: &[u8]) -> ASN1Result<Vec<String>> {
    let mut hosts = Vec::new();
    for extension in items(extensions)? {
        let [id, .., value] = &items(&extension)?[..] else { continue };
        if *id != ALTERNATIVE_NAMES {
            continue;
        }
        let names = parse_der(value, |reader| reader.read_bytes())?;
        for name in parse_der(&names, |reader| reader.collect_sequence_of(|name| name.read_tagged_der()))? {
            let bytes = name.value();
            if name.tag() == Tag::context(DNS_NAME) {
                hosts.push(String::from_utf8_lossy(bytes).into());
            } else if name.tag() == Tag::context(IP_ADDRESS) {
                let short = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
                hosts.extend(short.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).map(|it| it.to_string()));
            }
        }
    }
    Ok(hosts)
}

impl Certificate {
    pub fn parse(der: &[u8]) -> ASN1Result<Self> {
        let invalid = || ASN1Error::new(ASN1ErrorKind::Invalid);
        let (mut fields, mut hosts) = (Vec::new(), Vec::new());
        // The optional fields all have tags of their own, so those that remain have fixed places.
        for field in items(items(der)?.first().ok_or_else(invalid)?)? {
            let tagged = parse_der(&field, |reader| reader.read_tagged_der())?;
            if tagged.tag() == Tag::context(EXTENSIONS) {
                hosts = hosts_in(tagged.value())?;
            } else if tagged.tag().tag_class == yasna::TagClass::Universal {
                fields.push(field);
            }
        }
        let [_serial, _algorithm, issuer, validity, subject, _key] = fields.try_into().map_err(|_| invalid())?;
        let [from, to] = &items(&validity)?[..] else { return Err(invalid()) };
        Ok(Self { issuer, subject, valid_from: instant(from)?, expires: instant(to)?, hosts })
    }

    /// What an operator must be told at the time `now`, if this is the certificate in `file`.
    pub fn warning(&self, file: &str, now: Millis) -> Option<String> {
        let period = WARNING_PERIOD.min((self.expires - self.valid_from) / LIFE_PER_WARNING);
        let (verb, date) = (if now > self.expires { "expired" } else { "expires" }, time::format(self.expires));
        (now >= self.expires - period)
            .then(|| format!("the certificate in {file} {verb} at {date}; renew it, and restart the nodes in turn"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rcgen::{CertificateParams, KeyPair, date_time_ymd};

    #[test]
    fn names_and_dates_are_read_and_the_last_month_is_warned_of() {
        let hosts = ["baton.example", "10.0.0.7", "::1"].map(String::from);
        // From 2050 on, dates are written in another form.
        for year in [2030, 2060] {
            let mut params = CertificateParams::new(hosts.clone()).unwrap();
            (params.not_before, params.not_after) = (date_time_ymd(2020, 1, 1), date_time_ymd(year, 1, 1));
            let read = Certificate::parse(params.self_signed(&KeyPair::generate().unwrap()).unwrap().der()).unwrap();
            assert!(read.hosts == hosts && read.issuer == read.subject);
            let warning = |days| read.warning("node.pem", read.expires + days * time::DAY).unwrap_or_default();
            assert_eq!(warning(-31), "");
            assert!(warning(-29).contains(&format!("node.pem expires at {year}-01-01")));
            assert!(warning(1).contains("expired"));
        }
    }
}
