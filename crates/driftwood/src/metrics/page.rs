//! The figures that are read at each scrape.

use std::fmt::Display;
use std::fs;

use num_traits::AsPrimitive;
use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{Counter, Gauge, GaugeVec, Opts, TextEncoder};

use super::catalog::{self, Metric};

/// `/proc` counts time in hundredths of a second, whatever the kernel's own tick is.
const TICKS_PER_SECOND: f64 = 100.0;
const WELL_FORMED: &str = "our metrics' names are well formed";

/// One answer to `/metrics`.
#[derive(Clone, Debug, Default)]
pub struct Page(Vec<MetricFamily>);

impl Page {
    pub(super) fn set(&mut self, Metric { name, help, .. }: Metric, value: impl AsPrimitive<f64>) {
        if name.ends_with("_total") {
            self.add(Counter::new(name, help), |it| it.inc_by(value.as_()));
        } else {
            self.add(Gauge::new(name, help), |it| it.set(value.as_()));
        }
    }

    pub(super) fn flag(&mut self, metric: Metric, value: bool) {
        self.set(metric, u8::from(value));
    }

    /// A gauge for each set of labels.
    pub(super) fn set_each<const N: usize>(
        &mut self,
        Metric { name, labels, help }: Metric<N>,
        samples: impl IntoIterator<Item = ([impl Display; N], impl AsPrimitive<f64>)>,
    ) {
        let mut samples = samples.into_iter().peekable();
        if samples.peek().is_none() {
            return;
        }
        self.add(GaugeVec::new(Opts::new(name, help), &labels), |all| {
            for (labels, value) in samples {
                all.with_label_values(&labels.map(|text| text.to_string())).set(value.as_());
            }
        });
    }

    /// The two figures that every Prometheus client gives of its process, under their usual names.
    pub(super) fn describe_process(&mut self, pid: u32) {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        // Counted as in proc(5), where the second field is a name that may hold spaces.
        let field = |number: usize| {
            stat.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.parse::<f64>().ok()
        };
        if let (Some(user), Some(kernel), Some(pages)) = (field(14), field(15), field(24)) {
            self.set(catalog::CPU, (user + kernel) / TICKS_PER_SECOND);
            self.set(catalog::RESIDENT_MEMORY, pages * rustix::param::page_size() as f64);
        }
    }

    pub(super) fn append(&mut self, more: Self) {
        self.0.extend(more.0);
    }

    /// With the figures that this process counts as things happen.
    pub(super) fn into_text(self) -> String {
        TextEncoder.encode_to_string(&[self.0, prometheus::gather()].concat()).expect(WELL_FORMED)
    }

    fn add<C: Collector>(&mut self, metric: prometheus::Result<C>, fill: impl FnOnce(&C)) {
        self.0.extend(metric.inspect(fill).expect(WELL_FORMED).collect());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_cannot_break_out_of_its_quotes() {
        let mut page = Page::default();
        page.set_each(catalog::NODES, [(["a\"} 9\nb\\", "up"], 1)]);
        let sample = r#"driftwood_nodes{role="a\"} 9\nb\\",state="up"} 1"#;
        assert_eq!(page.into_text().lines().last(), Some(sample));
    }
}
