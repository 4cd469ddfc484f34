// Runs the whole-cluster fault simulation for a range of seeds. To replay one with its faults and the servers' logs:
//   DCFS_LOG_LEVEL=info fault_simulation --first-seed SEED
// The level debug adds every operation.
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <map>

#include "common/log.h"
#include "simulation/random_faults/fault_injector.h"
#include "simulation/random_faults/simulation_run.h"

namespace dcfs::faults {
namespace {

constexpr size_t kMaxPrintedFailureCount = 3;
// Only a livelock uses this much, even under sanitizers.
constexpr rlim_t kCpuSecondsPerSimulatedSecond = 10;

struct Options {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  uint32_t job_count = 1;
  RunOptions run;
  bool check_determinism = false;
};

// Returns whether the seed passed.
bool run_seed(uint64_t seed, const Options& options) {
  RunReport report = run_simulation(seed, options.run);
  if (options.check_determinism && run_simulation(seed, options.run).trace_hash != report.trace_hash) {
    report.failures.emplace_back("a second run had another trace hash");
  }
  std::string text = fmt::format("seed {} {}: {} operations, {} fault events, {} simulated, trace hash {:016x}\n", seed,
                                 report.failures.empty() ? "passed" : "FAILED", report.operation_count,
                                 report.fault_events.size(), format_duration(report.simulated_time), report.trace_hash);
  if (options.run.has_range_faults) text += fmt::format("  {} ranges were decoded by assistants\n", report.range_count);
  if (!report.failures.empty()) text += fmt::format("  {} failures with {}\n", report.failures.size(), report.shape);
  report.failures.resize(std::min(report.failures.size(), kMaxPrintedFailureCount));
  for (const std::string& failure : report.failures) text += fmt::format("  {}\n", failure);
  if (!report.failures.empty()) text += fmt::format("  {}\n", fmt::join(report.fault_events, "\n  "));
  std::fputs(text.c_str(), stdout);
  std::fflush(stdout);
  return report.failures.empty();
}

// Each seed has its own process, so that a failed assertion ends only that seed.
pid_t start_seed(uint64_t seed, const Options& options) {
  const pid_t child = fork();
  DCFS_CHECK(child >= 0);
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const rlim_t cpu_seconds = kCpuSecondsPerSimulatedSecond * options.run.fault_seconds;
  const rlimit limit{cpu_seconds, cpu_seconds};
  setrlimit(RLIMIT_CPU, &limit);
  std::exit(run_seed(seed, options) ? EXIT_SUCCESS : EXIT_FAILURE);
}

// Returns the seeds that failed.
std::vector<uint64_t> run_seeds(const Options& options) {
  std::vector<uint64_t> failed_seeds;
  std::map<pid_t, uint64_t> running_seeds;
  for (uint64_t started_count = 0; started_count < options.seed_count || !running_seeds.empty();) {
    if (started_count < options.seed_count && running_seeds.size() < options.job_count) {
      const uint64_t seed = options.first_seed + started_count++;
      running_seeds[start_seed(seed, options)] = seed;
      continue;
    }
    int status = 0;
    const uint64_t seed = running_seeds.extract(wait(&status)).mapped();
    if (status != 0) failed_seeds.push_back(seed);
    if (WIFSIGNALED(status)) fmt::print("seed {} FAILED: signal {}\n", seed, WTERMSIG(status));
    std::fflush(stdout);
  }
  std::ranges::sort(failed_seeds);
  return failed_seeds;
}

}  // namespace
}  // namespace dcfs::faults

int main(int argc, char** argv) {
  dcfs::faults::Options options;
  CLI::App app("Simulates whole clusters under load and random faults, and checks every promise.");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", options.first_seed, "The first seed of the range");
  app.add_option("--seed-count", options.seed_count, "The number of seeds");
  app.add_option("--jobs", options.job_count, "Seeds to run in parallel")->check(CLI::PositiveNumber);
  app.add_option("--fault-seconds", options.run.fault_seconds, "Simulated time in which faults begin")
      ->check(CLI::PositiveNumber);
  app.add_flag("--teams", options.run.has_teams, "With --volumes: use a team credential and the trash");
  app.add_flag("--relays", options.run.uses_relays, "Make all clients call the leaders through relays");
  app.add_flag("--range-faults", options.run.has_range_faults,
               "Let other servers decode most rebuilt pieces, and make some of their results late or wrong");
  app.add_flag("--finalize-upgrade", options.run.finalizes_upgrade,
               "Start at the base feature level, and finalize the upgrade during the faults");
  app.add_option("--servers", options.run.server_count, "The number of servers, instead of a random one")
      ->check(CLI::Range(5, 1000));
  app.add_flag("--placement-racks", options.run.has_placement_racks,
               "Limit the pieces per rack, and impair whole racks, or three servers with three parity pieces")
      ->excludes("--finalize-upgrade", "--servers");
  app.add_flag("--volumes", options.run.has_volumes, "Run the load in a volume, and fill a small volume repeatedly")
      ->excludes("--finalize-upgrade");
  app.add_flag("--rack-faults", options.run.has_rack_faults,
               "Fill unequal placement racks to 70 to 95%, and lose, return, flap and add racks")
      ->excludes("--finalize-upgrade", "--servers", "--placement-racks", "--volumes");
  app.add_flag("--triple-parity-clay", options.run.uses_triple_parity_clay, "Use 8+3 stripes with the Clay codec")
      ->needs("--placement-racks");
  app.add_option("--faults", options.run.required_faults, "Fault types that every seed uses often, besides its own")
      ->delimiter(',')
      ->check(CLI::IsMember(dcfs::faults::FaultInjector::list_fault_names()));
  app.add_flag("--consecutive-client-crashes", options.run.has_consecutive_client_crashes,
               "Instead of random faults, crash clients in turn and then change a shard's leader");
  app.add_flag("--check-determinism", options.check_determinism, "Run each seed twice and compare the traces");
  CLI11_PARSE(app, argc, argv);

  dcfs::configure_logging(dcfs::LogLevel::kError);
  const std::vector<uint64_t> failed_seeds = dcfs::faults::run_seeds(options);
  fmt::print("{} of {} seeds failed", failed_seeds.size(), options.seed_count);
  for (const uint64_t seed : failed_seeds) fmt::print(" {}", seed);
  fmt::print("\n");
  return failed_seeds.empty() ? EXIT_SUCCESS : EXIT_FAILURE;
}
