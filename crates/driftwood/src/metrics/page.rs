//! Prometheus's text format.

use std::fmt::Display;
use std::fs;

/// `/proc` counts time in hundredths of a second, whatever the kernel's own tick is.
const TICKS_PER_SECOND: f64 = 100.0;

/// One answer to `/metrics`. Names are given without their `driftwood_`.
#[derive(Clone, Debug, Default)]
pub struct Page(String);

impl Page {
    /// A figure that only rises, until the node starts again.
    pub fn counter(&mut self, name: &str, help: &str, value: impl Display) {
        self.family("counter", &format!("driftwood_{name}_total"), help, [(String::new(), value)]);
    }

    /// A figure that rises and falls.
    pub fn gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.family("gauge", &format!("driftwood_{name}"), help, [(String::new(), value)]);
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
        samples: impl IntoIterator<Item = ([(&'static str, impl Display); N], impl Display)>,
    ) {
        let samples = samples.into_iter().map(|(labels, value)| {
            let labels = labels.map(|(key, text)| format!("{key}=\"{}\"", escape(text)));
            (format!("{{{}}}", labels.join(",")), value)
        });
        self.family("gauge", &format!("driftwood_{name}"), help, samples);
    }

    /// The two figures that every Prometheus client gives of its process, under their usual names.
    pub(super) fn describe_process(&mut self, pid: u32) {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        // Counted as in proc(5), where the second field is a name that may hold spaces.
        let field = |number: usize| {
            stat.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.parse::<f64>().ok()
        };
        let cpu = field(14).zip(field(15)).map(|(user, kernel)| (user + kernel) / TICKS_PER_SECOND);
        let resident = field(24).map(|pages| pages * rustix::param::page_size() as f64);
        for (kind, name, help, value) in [
            ("counter", "process_cpu_seconds_total", "CPU time, user and kernel.", cpu),
            ("gauge", "process_resident_memory_bytes", "Resident memory.", resident),
        ] {
            self.family(kind, name, help, value.map(|value| (String::new(), value)));
        }
    }

    pub(super) fn append(&mut self, more: Self) {
        self.0 += &more.into_text();
    }

    pub(super) fn into_text(self) -> String {
        self.0
    }

    fn family(
        &mut self,
        kind: &str,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = (String, impl Display)>,
    ) {
        self.0 += &format!("# HELP {name} {help}\n# TYPE {name} {kind}\n");
        self.0.extend(samples.into_iter().map(|(labels, it)| format!("{name}{labels} {it}\n")));
    }
}

fn escape(text: impl Display) -> String {
    text.to_string().replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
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
