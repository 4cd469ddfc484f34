#pragma once

#include <fmt/core.h>

#include <functional>
#include <string>
#include <string_view>

namespace dcfs {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

// The environment variable DCFS_LOG_LEVEL (debug, info, warning, error) overrides `default_level`. Until the first
// call, the default is kError. Messages go to standard error.
void configure_logging(LogLevel default_level);
bool is_log_enabled(LogLevel level);
void write_log(LogLevel level, std::string_view message);

// Makes the calling thread's messages start with the result of `get_prefix` instead of the system time. A simulator
// uses it for the simulated time and host. Null restores the default. Returns the previous value.
using LogPrefixFunction = std::function<std::string()>;
const LogPrefixFunction* exchange_log_prefix(const LogPrefixFunction* get_prefix);

template <typename... Args>
void log_message(LogLevel level, fmt::format_string<Args...> format, Args&&... args) {
  if (is_log_enabled(level)) write_log(level, fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace dcfs

#define DCFS_LOG_DEBUG(...) ::dcfs::log_message(::dcfs::LogLevel::kDebug, __VA_ARGS__)
#define DCFS_LOG_INFO(...) ::dcfs::log_message(::dcfs::LogLevel::kInfo, __VA_ARGS__)
#define DCFS_LOG_WARNING(...) ::dcfs::log_message(::dcfs::LogLevel::kWarning, __VA_ARGS__)
#define DCFS_LOG_ERROR(...) ::dcfs::log_message(::dcfs::LogLevel::kError, __VA_ARGS__)
