//! What pandas leaves to a Parquet file's metadata: an index of evenly spaced numbers, and what the numbers of a period count.

use super::{Format, Input};
use anyhow::bail;
use serde_json::Value;

impl Input {
    /// Fails if a field that `is_wanted` has its values, or their meaning, only there.
    pub(crate) fn refuse_values_in_metadata(&self, is_wanted: impl Fn(&str) -> bool) -> anyhow::Result<()> {
        if self.format() != Format::Parquet || self.is_of_iceberg() {
            return Ok(());
        }
        let footer = self.parquet_footer()?;
        for field in footer.schema().fields().iter().filter(|it| it.extension_type_name() == Some("pandas.period")) {
            if is_wanted(field.name()) {
                bail!(
                    "{:?} has periods of pandas, which are stored as counts; write it with astype(str) or dt.start_time",
                    field.name()
                );
            }
        }
        let about = footer.metadata().file_metadata();
        let text = about
            .key_value_metadata()
            .into_iter()
            .flatten()
            .find(|it| it.key == "pandas")
            .and_then(|it| it.value.as_ref());
        let frame: Value = text.and_then(|it| serde_json::from_str(it).ok()).unwrap_or_default();
        // An index without a name only numbers the rows.
        for index in frame["index_columns"].as_array().into_iter().flatten() {
            if let Some(name) =
                index["name"].as_str().filter(|it| is_wanted(it) && footer.schema().index_of(it).is_err())
            {
                bail!(
                    "pandas has left its index {name:?} out of the columns; write the file after reset_index(), or with index=True"
                );
            }
        }
        Ok(())
    }
}
