//! The names in the demo's events, the commonest first. The companies are invented.

pub const ADVERTISERS: &[&str] = &[
    "Larkspur Airlines",
    "Brightwell Bank",
    "Okapi Outdoor",
    "Fennel & Fig",
    "Tessera Mobile",
    "Voltaire Motors",
    "Moonrake Games",
    "Harbourline Hotels",
    "Pillowfort Sleep",
    "Quillon Insurance",
    "Sundial Coffee",
    "Kestrel Running",
    "Marigold Beauty",
    "Ironbark Tools",
    "Puffin Post",
    "Lumen Language",
    "Saltmarsh Cruises",
    "Tinker Toyshop",
    "Greywillow Furniture",
    "Crumb Delivery",
    "Nettle Pharmacy",
    "Orbit Fitness",
    "Wren Books",
    "Basalt Watches",
    "Paddock Pet Food",
    "Zephyr Bikes",
    "Copperpot Kitchen",
    "Halcyon Streaming",
    "Thistle Energy",
    "Dovetail Jobs",
];

/// A campaign is named after its advertiser and one of these.
pub const THEMES: &[&str] = &["always on", "retargeting", "weekend sale", "new customers", "app installs", "loyalty"];

/// Each publisher's name and the name of its site, which is under the reserved domain .example.
pub const PUBLISHERS: &[(&str, &str)] = &[
    ("The Morning Ledger", "morningledger"),
    ("Skyward Weather", "skyward"),
    ("Full Time Scores", "fulltime"),
    ("Simmer Recipes", "simmer"),
    ("Pixel & Bolt", "pixelandbolt"),
    ("Reel Talk", "reeltalk"),
    ("Market Minute", "marketminute"),
    ("Wayfarer Guides", "wayfarer"),
    ("Daily Crossword", "dailycrossword"),
    ("Garage Notes", "garagenotes"),
    ("Little Sprouts", "littlesprouts"),
    ("Backbeat Radio", "backbeat"),
    ("Hemline", "hemline"),
    ("Trailhead Forum", "trailhead"),
    ("House Hunter", "househunter"),
    ("Lab Bench", "labbench"),
    ("Puzzle Parlour", "puzzleparlour"),
    ("Green Thumb", "greenthumb"),
    ("City Commuter", "citycommuter"),
    ("Panel Comics", "panelcomics"),
];

pub const SUBDOMAINS: &[&str] = &["www", "m", "app", "video"];

pub const AD_SIZES: &[&str] = &["300x250", "320x50", "728x90", "300x600", "160x600", "970x250"];

pub struct Country {
    pub code: &'static str,
    /// The country's share of the traffic, in percent.
    pub share: u32,
    pub hours_from_utc: i64,
    /// The exchange's data center that is nearest to the country.
    pub data_center: &'static str,
}

const fn country(code: &'static str, share: u32, hours_from_utc: i64, data_center: &'static str) -> Country {
    Country { code, share, hours_from_utc, data_center }
}

pub const COUNTRIES: &[Country] = &[
    country("US", 34, -6, "virginia"),
    country("GB", 12, 0, "dublin"),
    country("DE", 11, 1, "frankfurt"),
    country("FR", 8, 1, "frankfurt"),
    country("BR", 7, -3, "virginia"),
    country("CA", 6, -5, "virginia"),
    country("ES", 4, 1, "dublin"),
    country("IT", 4, 1, "frankfurt"),
    country("MX", 3, -6, "virginia"),
    country("IN", 3, 5, "singapore"),
    country("JP", 3, 9, "singapore"),
    country("NL", 2, 1, "frankfurt"),
    country("PL", 2, 1, "frankfurt"),
    country("AU", 1, 10, "singapore"),
];

/// A device, its operating system, and their share of the traffic in percent.
pub const PLATFORMS: &[(&str, &str, u32)] = &[
    ("phone", "Android", 33),
    ("phone", "iOS", 27),
    ("desktop", "Windows", 18),
    ("desktop", "macOS", 8),
    ("tablet", "iOS", 5),
    ("television", "Android", 4),
    ("tablet", "Android", 3),
    ("desktop", "Linux", 2),
];
