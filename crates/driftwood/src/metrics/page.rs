//! The figures that are read at each scrape.

use std::fmt::Display;
use std::fs;

use num_traits::AsPrimitive;
use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{Counter, Gauge, GaugeVec, Opts, TextEncoder};

/// `/proc` counts time in hundredths of a second, whatever the kernel's own tick is.
const TICKS_PER_SECOND: f64 = 100.0;
const WELL_FORMED: &str = "our metrics' names are well formed";

/// One answer to `/metrics`. Names are given without their `driftwood_`.
#[derive(Clone, Debug, Default)]
pub struct Page(Vec<MetricFamily>);

impl Page {
    /// A figure that only rises, until the node starts again.
    pub fn counter(&mut self, name: &str, help: &str, value: impl AsPrimitive<f64>) {
        let counter = Counter::new(format!("driftwood_{name}_total"), help);
        self.add(counter, |it| it.inc_by(value.as_()));
    }

    /// A figure that rises and falls.
    pub fn gauge(&mut self, name: &str, help: &str, value: impl AsPrimitive<f64>) {
        self.add(Gauge::new(format!("driftwood_{name}"), help), |it| it.set(value.as_()));
    }

    /// A gauge that is 1 or 0.
    pub fn flag(&mut self, name: &str, help: &str, value: bool) {
        self.gauge(name, help, u8::from(value));
    }

    /// A gauge for each set of labels.
    pub fn gauges<const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = ([(&'static str, impl Display); N], impl AsPrimitive<f64>)>,
    ) {
        let mut samples = samples.into_iter().peekable();
        let Some(keys) = samples.peek().map(|(labels, _)| labels.each_ref().map(|it| it.0)) else {
            return;
        };
        self.add(GaugeVec::new(Opts::new(format!("driftwood_{name}"), help), &keys), |all| {
            for (labels, value) in samples {
                all.with_label_values(&labels.map(|(_, text)| text.to_string())).set(value.as_());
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
            let cpu = Counter::new("process_cpu_seconds_total", "CPU time, user and kernel.");
            self.add(cpu, |it| it.inc_by((user + kernel) / TICKS_PER_SECOND));
            let resident = Gauge::new("process_resident_memory_bytes", "Resident memory.");
            self.add(resident, |it| it.set(pages * rustix::param::page_size() as f64));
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
        page.gauges("nodes", "Nodes.", [([("name", "a\"} 9\nb\\"), ("rack", "r")], 1)]);
        let sample = r#"driftwood_nodes{name="a\"} 9\nb\\",rack="r"} 1"#;
        assert_eq!(page.into_text().lines().last(), Some(sample));
    }
}
