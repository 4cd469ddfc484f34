#include <fmt/ranges.h>

#include "admin/status/loss_report.h"
#include "cluster/map/settings.h"
#include "codec/stripe_layout.h"
#include "commands/commands.h"
#include "projection/projection.h"

namespace dcfs {
namespace {

using projection::kGigabyte;
using projection::kTerabyte;
using projection::LossProjection;
using projection::Projection;
using projection::ProjectionOptions;
using Json = nlohmann::ordered_json;
using CpuUsage = manager::ModelCluster::CpuUsage;

struct SimulateArguments {
  ProjectionOptions options;
  std::vector<std::string> codes{"8+2", "8+3"};
  std::string codec = "clay";
  bool is_client_only = false;
  bool is_json = false;
};

Result<projection::Code> parse_code(std::string_view text, std::string_view codec) {
  const size_t separator = text.find('+');
  if (separator == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "--code '{}' is not DATA+PARITY", text);
  }
  ClusterSettings settings;
  DCFS_RETURN_IF_ERROR(apply_setting(settings, "layout.data_pieces", text.substr(0, separator)));
  DCFS_RETURN_IF_ERROR(apply_setting(settings, "layout.parity_pieces", text.substr(separator + 1)));
  DCFS_RETURN_IF_ERROR(apply_setting(settings, "layout.codec", codec));
  const bool is_clay =
      settings.uses_clay_codec && has_clay_code(settings.data_piece_count, settings.parity_piece_count);
  return projection::Code(settings.data_piece_count, settings.parity_piece_count, is_clay);
}

std::string describe_codec(projection::Code code) { return code.is_clay ? "clay" : "reed-solomon"; }

std::string describe_loss(const LossProjection& loss) {
  if (loss.is_rack) return "1 rack";
  if (loss.server_count == 0) return "1 drive";
  return fmt::format("{} server{}", loss.server_count, loss.server_count > 1 ? "s" : "");
}

std::vector<std::string> list_assumptions(const ProjectionOptions& options) {
  const auto to_gigabytes = [](uint64_t bytes) { return static_cast<double>(bytes) / kGigabyte; };
  const projection::FailureRates& rates = options.failure_rates;
  return {
      fmt::format("{} servers x {} drives of {:g} GB and {:g} GB/s; {} of network each way; {:g} TB of files",
                  options.server_count, options.drives_per_server, to_gigabytes(options.drive_size),
                  to_gigabytes(options.drive_bandwidth),
                  options.network_bandwidth == 0 ? "no limit"
                                                 : fmt::format("{:g} GB/s", to_gigabytes(options.network_bandwidth)),
                  static_cast<double>(options.file_bytes) / kTerabyte),
      fmt::format("clients read {:g} GB/s, and save {:g} GB in {} as each rebuild starts; the grace period is {}",
                  to_gigabytes(options.read_rate), to_gigabytes(options.checkpoint_size),
                  format_duration(options.checkpoint_duration), format_duration(options.grace_period)),
      "a rebuild gets all other bandwidth and usable processor time; latency and the switches cost nothing",
      fmt::format("{} clients with {:g} cores, {} writers in {} directories, {:g} data threads per server",
                  options.clients.client_count, options.clients.cores_per_client, options.clients.writer_count,
                  options.clients.checkpoint_directory_count, options.clients.data_threads_per_server),
      fmt::format("a drive fails {:g} times a year, a server {:g} times; {:g} of the bits are unreadable",
                  rates.drive_failures_per_year, rates.server_losses_per_year, rates.unreadable_bit_fraction),
      fmt::format("correlated: each lost server takes another with it with probability {:g}; the yearly probability "
                  "omits rack losses",
                  rates.correlation)};
}

std::string format_cpu_usage(const CpuUsage& usage) {
  return fmt::format("{:.2f} s (longest call {} ms)", to_seconds(usage.total), usage.longest_call / 1ms);
}

double get_usable_fraction(const Projection& result) {
  return static_cast<double>(result.initial_status.usable_bytes()) / result.initial_status.raw_bytes();
}

void print_projection(const Projection& result) {
  fmt::print("\n{}+{}, {}: {} stripes in {} groups\n", result.code.data_count, result.code.parity_count,
             describe_codec(result.code), result.stripe_count, result.group_count);
  fmt::print("  Survives the loss of {}; {:.1f}% of the raw capacity is usable\n",
             describe_survivable_losses(result.initial_status), 100 * get_usable_fraction(result));
  constexpr std::string_view kRow = "  {:<11}{:>12}{:>11}{:>11}{:>13}{:>11}  {}\n";
  fmt::print(kRow, "loss", "lost", "exposure", "no spare", "limit ratio", "imbalance", "manager CPU");
  for (const LossProjection& loss : result.losses) {
    fmt::print(kRow, describe_loss(loss), format_size(loss.lost_bytes), fmt::format("{:.1f} s", loss.exposure_seconds),
               fmt::format("{:.1f} s", loss.no_spare_seconds),
               loss.limit_ratio ? fmt::format("{:.2f}", *loss.limit_ratio) : "",
               fmt::format("{:.2f}", loss.drive_imbalance), format_cpu_usage(loss.cpu_usage));
  }
  fmt::print("  Manager CPU: first table {}, new leader {}, idle minute {}\n", format_cpu_usage(result.table_cpu_usage),
             format_cpu_usage(result.failover_cpu_usage), format_cpu_usage(result.idle_cpu_usage));
  fmt::print("  Peak memory, model included: {}\n", format_size(result.memory_bytes));
  fmt::print("  Yearly probability of losing data: {:.1e}, or {:.1e} without correlated losses\n",
             result.loss_probability, result.independent_loss_probability);
  std::fflush(stdout);
}

Json convert_projection(const Projection& result) {
  Json losses = Json::object();
  for (const LossProjection& loss : result.losses) {
    losses[describe_loss(loss)] = {{"lost_bytes", loss.lost_bytes},
                                   {"exposure_seconds", loss.exposure_seconds},
                                   {"no_spare_seconds", loss.no_spare_seconds},
                                   {"limit_ratio", loss.limit_ratio ? Json(*loss.limit_ratio) : Json()},
                                   {"drive_imbalance", loss.drive_imbalance},
                                   {"manager_cpu_seconds", to_seconds(loss.cpu_usage.total)}};
  }
  return {{"codec", describe_codec(result.code)},
          {"stripes", result.stripe_count},
          {"groups", result.group_count},
          {"survives", convert_survivable_losses_to_json(result.initial_status)},
          {"usable_fraction", get_usable_fraction(result)},
          {"losses", losses},
          {"manager",
           {{"table_cpu_seconds", to_seconds(result.table_cpu_usage.total)},
            {"failover_cpu_seconds", to_seconds(result.failover_cpu_usage.total)},
            {"idle_cpu_seconds_per_minute", to_seconds(result.idle_cpu_usage.total)},
            {"memory_bytes", result.memory_bytes}}},
          {"yearly_loss_probability",
           {{"correlated", result.loss_probability}, {"independent", result.independent_loss_probability}}}};
}

// The slowest resource sets the time of a checkpoint.
Json project_clients(const ProjectionOptions& options, projection::Code code) {
  const std::vector<projection::ResourceLoad> healthy = projection::project_client_load(options, code, false);
  const std::vector<projection::ResourceLoad> rebuilding = projection::project_client_load(options, code, true);
  Json rows;
  Json limits;
  for (size_t index = 0; index < healthy.size(); ++index) {
    const Json& row = rows[healthy[index].name] = {{"stream_utilization", healthy[index].stream_utilization},
                                                   {"save_seconds", healthy[index].save_seconds},
                                                   {"restore_seconds", healthy[index].restore_seconds},
                                                   {"rebuild_save_seconds", rebuilding[index].save_seconds},
                                                   {"rebuild_restore_seconds", rebuilding[index].restore_seconds}};
    for (const auto& cell : row.items()) limits[cell.key()] = std::max(limits[cell.key()], cell.value());
  }
  rows["limit"] = limits;
  return rows;
}

void print_clients(projection::Code code, const Json& rows) {
  fmt::print("\n{}+{}: the share that the readers use, and the seconds of a checkpoint beside them\n", code.data_count,
             code.parity_count);
  fmt::print("  {:<22}{:>8}{:>9}{:>9}{:>18}\n", "resource", "readers", "save", "restore", "during a rebuild");
  for (const auto& row : rows.items()) {
    const std::vector<double> cells(row.value().begin(), row.value().end());
    fmt::print("  {:<22}{:>7.0f}%{:>9.1f}\n", row.key(), 100 * cells[0], fmt::join(cells.begin() + 1, cells.end(), ""));
  }
}

void add_client_options(CLI::App& command, projection::ClientOptions& clients) {
  const auto add_number = [&](const char* name, auto& number, const char* description) {
    command.add_option(name, number, description)->check(CLI::PositiveNumber)->capture_default_str();
  };
  add_number("--clients", clients.client_count, "Hosts that read and write");
  add_number("--client-cores", clients.cores_per_client, "Cores that each of them can give to dcfs");
  add_bandwidth_option(command, "--client-network-bandwidth", clients.client_network_bandwidth,
                       "For each client and direction");
  add_number("--writers", clients.writer_count, "Files in a checkpoint");
  add_number("--checkpoint-directories", clients.checkpoint_directory_count, "Directories that share them");
  add_number("--data-threads,--piece-threads", clients.data_threads_per_server, "Threads of a server that move pieces");
  command.add_option("--data-thread-utilization", clients.data_thread_utilization, "The usable part of their time")
      ->check(CLI::Range(0.01, 1.0))
      ->capture_default_str();
  add_number("--client-read-cost", clients.client_read_cost, "CPU seconds per GB");
  add_number("--client-write-cost", clients.client_write_cost, "CPU seconds per GB");
  add_number("--server-read-cost", clients.server_read_cost, "CPU seconds per GB");
  add_number("--server-write-cost", clients.server_write_cost, "CPU seconds per GB");
  add_number("--rebuild-read-cost", clients.rebuild_read_cost, "CPU seconds per GB that a source supplies");
  add_number("--rebuild-decode-cost", clients.rebuild_decode_cost, "CPU seconds per GB that a rebuild fetches");
  add_number("--rebuild-store-cost", clients.rebuild_store_cost, "CPU seconds per rebuilt GB");
  add_number("--stripe-commit-cost", clients.stripe_commit_cost, "CPU seconds of a shard's leader");
  add_number("--stripe-lookup-cost", clients.stripe_lookup_cost, "CPU seconds of a shard's leader");
  add_number("--file-cost", clients.file_cost, "CPU seconds of a shard's leader to create or open a file");
  add_number("--session-cost", clients.session_cost, "CPU seconds of a shard's leader per client and second");
  add_number("--manager-client-cost", clients.manager_client_cost, "CPU seconds of the manager per client and second");
  add_number("--manager-task-cost", clients.manager_task_cost, "CPU seconds of the manager per group task");
}

Status run_simulation(const SimulateArguments& arguments) {
  std::vector<projection::Code> codes;
  for (const std::string& text : arguments.codes) {
    DCFS_ASSIGN_OR_RETURN(codes.emplace_back(), parse_code(text, arguments.codec));
    DCFS_RETURN_IF_ERROR(projection::check_options(arguments.options, codes.back()));
  }
  Json report{{"is_projection", true}, {"assumptions", list_assumptions(arguments.options)}};
  if (!arguments.is_json) {
    fmt::print("Projection, not a measurement. Assumptions:\n  {}\n",
               fmt::join(list_assumptions(arguments.options), "\n  "));
  }
  for (const projection::Code code : codes) {
    Json& entry = report["codes"][fmt::format("{}+{}", code.data_count, code.parity_count)];
    entry["clients"] = project_clients(arguments.options, code);
    if (!arguments.is_json) print_clients(code, entry["clients"]);
    if (arguments.is_client_only) continue;
    DCFS_ASSIGN_OR_RETURN(const Projection result, projection::run_projection(arguments.options, code));
    entry.update(convert_projection(result));
    if (!arguments.is_json) print_projection(result);
  }
  if (arguments.is_json) print_json(report);
  return {};
}

}  // namespace

void add_simulate_command(CLI::App& app) {
  constexpr uint32_t kMaxServerCount = 4000;
  constexpr uint32_t kMaxDriveCount = 128;
  const auto arguments = std::make_shared<SimulateArguments>();
  ProjectionOptions& options = arguments->options;
  CLI::App& command =
      *app.add_subcommand("simulate", "Project throughput, rebuild times and durability, by default at 20 PB");
  command.add_option("--servers", options.server_count, "The number of servers")
      ->check(CLI::Range(1U, kMaxServerCount));
  command.add_option("--drives", options.drives_per_server, "Drives per server")->check(CLI::Range(1U, kMaxDriveCount));
  command
      .add_option("--racks", options.rack_count, "Racks, which are the failure domains without --max-pieces-per-rack")
      ->check(CLI::Range(1U, kMaxServerCount));
  command.add_option("--max-pieces-per-rack", options.max_pieces_per_rack, "layout.max_pieces_per_rack")
      ->needs("--racks");
  add_size_option(command, "--drive-size", options.drive_size, "The size of each drive");
  add_bandwidth_option(command, "--drive-bandwidth", options.drive_bandwidth, "Bytes per second for each drive");
  add_bandwidth_option(command, "--network-bandwidth", options.network_bandwidth,
                       "Bytes per second for each server and direction; 0 means no limit");
  add_size_option(command, "--data-size", options.file_bytes, "The bytes in files");
  add_bandwidth_option(command, "--read-rate", options.read_rate, "Bytes per second that clients read");
  add_size_option(command, "--checkpoint-size", options.checkpoint_size, "Saved at the start of each rebuild");
  add_duration_option(command, "--checkpoint-duration", options.checkpoint_duration,
                      "The time that saving it takes, if the processors allow it");
  add_duration_option(command, "--grace-period", options.grace_period, "rebuild.grace_period");
  command.add_option("--code", arguments->codes, "DATA+PARITY; may be repeated")->capture_default_str();
  command.add_option("--codec", arguments->codec, "layout.codec, which applies at 8+2")->capture_default_str();
  const auto add_rate = [&](const char* name, double& rate, const char* description) {
    command.add_option(name, rate, description)->check(CLI::Range(0.0, 1.0))->capture_default_str();
  };
  projection::FailureRates& rates = options.failure_rates;
  add_rate("--drive-failure-rate", rates.drive_failures_per_year, "Per drive and year");
  add_rate("--server-loss-rate", rates.server_losses_per_year, "Per server and year");
  add_rate("--correlation", rates.correlation, "The probability that a lost server takes another with it");
  add_rate("--unreadable-bit-fraction", rates.unreadable_bit_fraction, "Of the bits that a rebuild reads");
  add_client_options(command, options.clients);
  command.add_flag("--clients-only", arguments->is_client_only, "Skip the rebuilds, which take minutes");
  command.add_flag("--json", arguments->is_json, "Print JSON");
  set_action(command, [arguments] { return run_simulation(*arguments); });
}

}  // namespace dcfs
