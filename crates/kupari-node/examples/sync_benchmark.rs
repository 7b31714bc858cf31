//! Measures the ways to make a log write durable when many processes do so at the same instant.
//!
//! Usage: `sync_benchmark DIRECTORY PROCESS_COUNT ROUNDS_PER_SECOND SECONDS METHOD...`
//!
//! A method joins options with `+`: `append`, `fallocate`, `grow` (zero-fill in 256 KiB steps) or
//! `reuse` (overwrite a written file); `direct`; `dsync` (instead of `fdatasync`); `align512` or
//! `align4096`; `nosync` (not durable, for reference). Writes are log-uniform from 0.5 to 40 KB.

#[cfg(target_os = "linux")]
fn main() -> anyhow::Result<()> {
    benchmark::run_command()
}

#[cfg(not(target_os = "linux"))]
fn main() {
    eprintln!("this benchmark needs Linux");
}

#[cfg(target_os = "linux")]
mod benchmark {
    use std::fs::{self, File};
    use std::os::unix::fs::FileExt;
    use std::path::Path;
    use std::process::{Command, Stdio};
    use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

    use anyhow::{Result, bail, ensure};
    use rand::rngs::StdRng;
    use rand::{Rng, RngExt, SeedableRng};
    use rustix::fs::{FallocateFlags, Mode, OFlags};

    const GROWTH_BYTES: usize = 256 << 10;
    const FILE_BYTES: usize = 1 << 20;
    const SETUP_TIME: Duration = Duration::from_secs(3);

    pub fn run_command() -> Result<()> {
        let arguments: Vec<String> = std::env::args().skip(1).collect();
        match &arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
            ["child", path, start_ms, rate, seconds, method] => {
                let start = UNIX_EPOCH + Duration::from_millis(start_ms.parse()?);
                run_child(Path::new(path), start, rate.parse()?, seconds.parse()?, method)
            }
            [directory, count, rate, seconds, methods @ ..] => {
                methods.iter().try_for_each(|method| {
                    measure_method(
                        &Path::new(directory).join(method),
                        count.parse()?,
                        [rate, seconds, method],
                    )
                })
            }
            _ => bail!("usage: DIRECTORY PROCESS_COUNT ROUNDS_PER_SECOND SECONDS METHOD..."),
        }
    }

    fn measure_method(directory: &Path, process_count: usize, options: [&str; 3]) -> Result<()> {
        fs::create_dir(directory)?;
        let start_ms = (SystemTime::now() + SETUP_TIME).duration_since(UNIX_EPOCH)?.as_millis();
        let mut children = Vec::new();
        for index in 0..process_count {
            let mut command = Command::new(std::env::current_exe()?);
            command.arg("child").arg(directory.join(index.to_string())).arg(start_ms.to_string());
            children.push(command.args(options).stdout(Stdio::piped()).spawn()?);
        }
        let (mut latencies_us, mut cpu_us) = (Vec::new(), 0);
        for child in children {
            let output = child.wait_with_output()?;
            ensure!(output.status.success(), "a child failed: {}", output.status);
            let (child_latencies_us, child_cpu_us): (Vec<u64>, u64) =
                borsh::from_slice(&output.stdout)?;
            latencies_us.extend(child_latencies_us);
            cpu_us += child_cpu_us;
        }
        fs::remove_dir_all(directory)?;
        latencies_us.sort_unstable();
        let get_ms =
            |percent: usize| latencies_us[(latencies_us.len() - 1) * percent / 100] as f64 / 1e3;
        println!(
            "{:32} p50 {:6.1} ms  p99 {:6.1} ms  {:6.0} syncs/s  {:4} us CPU per sync",
            options[2],
            get_ms(50),
            get_ms(99),
            latencies_us.len() as f64 / options[1].parse::<f64>()?,
            cpu_us / latencies_us.len() as u64
        );
        Ok(())
    }

    fn read_cpu_time_us() -> Result<u64> {
        let statistics = fs::read_to_string("/proc/self/schedstat")?;
        Ok(statistics.split(' ').next().unwrap_or_default().parse::<u64>()? / 1_000)
    }

    fn run_child(
        path: &Path,
        start: SystemTime,
        rate: u32,
        seconds: u32,
        method: &str,
    ) -> Result<()> {
        let has_option = |option| method.split('+').any(|part| part == option);
        let mut flags = OFlags::CREATE | OFlags::WRONLY;
        flags.set(OFlags::DIRECT, has_option("direct"));
        flags.set(OFlags::DSYNC, has_option("dsync"));
        let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
        let alignment = if has_option("align4096") {
            4096
        } else if has_option("align512") {
            512
        } else {
            1
        };

        let mut random = StdRng::seed_from_u64(u64::from(std::process::id()));
        let mut memory = vec![0; 2 * GROWTH_BYTES];
        random.fill_bytes(&mut memory);
        let bytes = &memory[memory.as_ptr().addr().wrapping_neg() % 4096..];
        if has_option("reuse") {
            for offset in (0..FILE_BYTES).step_by(GROWTH_BYTES) {
                file.write_all_at(&bytes[..GROWTH_BYTES], offset as u64)?;
            }
        } else if has_option("grow") {
            file.write_all_at(&bytes[..GROWTH_BYTES], 0)?;
        } else if has_option("fallocate") {
            rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, 4 * FILE_BYTES as u64)?;
        }
        file.sync_all()?;

        let (mut latencies_us, mut offset, mut file_length) = (Vec::new(), 0, GROWTH_BYTES);
        let start_cpu_us = read_cpu_time_us()?;
        for round in 0..rate * seconds {
            // A process that is still syncing misses the round, as a group commit would merge it.
            let round_time = start + Duration::from_secs(1) * round / rate;
            let Ok(delay) = round_time.duration_since(SystemTime::now()) else { continue };
            let scheduled = Instant::now() + delay;
            std::thread::sleep(delay);

            let length =
                ((500.0 * 80f64.powf(random.random())) as usize).next_multiple_of(alignment);
            if has_option("reuse") && offset + length > FILE_BYTES {
                offset = 0;
            }
            let mut write_end = offset + length;
            if has_option("grow") && write_end > file_length {
                write_end = write_end.next_multiple_of(GROWTH_BYTES);
                file_length = write_end;
            }
            file.write_all_at(&bytes[..write_end - offset], offset as u64)?;
            if !has_option("dsync") && !has_option("nosync") {
                file.sync_data()?;
            }
            offset += length;
            latencies_us.push(scheduled.elapsed().as_micros() as u64);
        }
        Ok(borsh::to_writer(
            std::io::stdout(),
            &(latencies_us, read_cpu_time_us()? - start_cpu_us),
        )?)
    }
}
