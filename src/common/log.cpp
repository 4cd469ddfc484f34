#include "common/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <optional>
#include <utility>

namespace dcfs {
namespace {

// Indexed by LogLevel.
constexpr std::array<std::string_view, 4> kLevelNames = {"debug", "info", "warning", "error"};
constexpr std::array kSpdlogLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                      spdlog::level::err};

thread_local const LogPrefixFunction* prefix_function = nullptr;

std::optional<LogLevel> read_environment_level() {
  const char* name = std::getenv("DCFS_LOG_LEVEL");
  if (name == nullptr) return std::nullopt;
  for (size_t index = 0; index < kLevelNames.size(); ++index) {
    if (kLevelNames[index] == name) return static_cast<LogLevel>(index);
  }
  return std::nullopt;
}

std::atomic<LogLevel>& get_minimum_level() {
  static std::atomic<LogLevel> level = read_environment_level().value_or(LogLevel::kError);
  return level;
}

// Loggers are never destroyed, because other threads may log while the process exits.
spdlog::logger* create_logger(std::string pattern) {
  auto* logger = new spdlog::logger("dcfs", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_pattern(std::move(pattern), spdlog::pattern_time_type::utc);
  logger->set_level(spdlog::level::debug);
  return logger;
}

}  // namespace

void configure_logging(LogLevel default_level) {
  get_minimum_level() = read_environment_level().value_or(default_level);
}

bool is_log_enabled(LogLevel level) { return level >= get_minimum_level().load(std::memory_order_relaxed); }

void write_log(LogLevel level, std::string_view message) {
  const auto index = static_cast<size_t>(level);
  if (prefix_function == nullptr) {
    static spdlog::logger* const logger = create_logger("%Y-%m-%dT%H:%M:%S.%fZ %l %v");
    logger->log(kSpdlogLevels[index], message);
  } else {
    static spdlog::logger* const logger = create_logger("%v");
    logger->log(kSpdlogLevels[index], "{} {} {}", (*prefix_function)(), kLevelNames[index], message);
  }
}

const LogPrefixFunction* exchange_log_prefix(const LogPrefixFunction* get_prefix) {
  return std::exchange(prefix_function, get_prefix);
}

}  // namespace dcfs
