//! How much CPU time the hypervisor takes from this machine, as the kernel counts it.

/// The time of all cores since the machine started.
#[derive(Clone, Copy, Default)]
pub struct Ticks {
    stolen: u64,
    all: u64,
}

impl Ticks {
    pub fn read() -> Self {
        Self::parse(&std::fs::read_to_string("/proc/stat").unwrap_or_default())
    }

    /// The eighth figure is the stolen time. Those after it are already part of the first two.
    fn parse(stat: &str) -> Self {
        let figures = stat.split_whitespace().skip(1).take(8).map_while(|it| it.parse().ok());
        let figures: Vec<u64> = figures.collect();
        Self { stolen: figures.get(7).copied().unwrap_or(0), all: figures.iter().sum() }
    }

    pub fn steal_percent_since(self, earlier: Self) -> u64 {
        let stolen = self.stolen.saturating_sub(earlier.stolen);
        (stolen * 100).checked_div(self.all.saturating_sub(earlier.all)).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_a_share_of_all_the_time_between_two_readings() {
        let earlier =
            Ticks::parse("cpu  100 0 100 700 0 0 0 100 50 0\ncpu0 1 2 3 4 5 6 7 8 9 10\n");
        let later = Ticks::parse("cpu  160 0 110 715 0 0 0 115 99 0\ncpu0 1 2 3 4 5 6 7 8 9 10\n");
        assert_eq!(later.steal_percent_since(earlier), 15);
        assert_eq!(Ticks::parse("").steal_percent_since(earlier), 0);
    }
}
