#include "bench/client_group.h"

#include "common/files.h"

namespace dcfs::bench {
namespace {

namespace fs = std::filesystem;

// Longer than any phase. It ends the members of a run whose leader was killed.
constexpr double kMarkerTimeoutSeconds = 2 * 3600;
constexpr std::string_view kAbortMarkerName = "aborted";

}  // namespace

ClientGroup::ClientGroup(RunState& run, fs::path directory, uint32_t index, uint32_t count)
    : run_(run), directory_(std::move(directory)), index_(index), count_(count) {
  if (count_ > 1) run_.record(ensure_directory(directory_));
}

ClientGroup::~ClientGroup() {
  std::error_code error;
  if (count_ > 1 && run_.is_aborted()) fs::create_directory(directory_ / kAbortMarkerName, error);
}

uint64_t ClientGroup::synchronize(uint64_t value) {
  if (count_ == 1 || run_.is_aborted()) return value;
  ++step_;
  for (uint32_t index = 1; is_leader() && index < count_; ++index) wait_for_marker(index);
  if (!run_.is_aborted()) create_marker(get_marker_path(index_), value);
  return is_leader() ? value : wait_for_marker(0);
}

std::vector<std::string> ClientGroup::gather(const std::string& text) {
  const auto get_path = [&, step = step_](uint32_t index) {
    return directory_ / fmt::format("text-{}-{}", step, index);
  };
  if (!is_leader()) run_.record(replace_text_file(get_path(index_), text));
  synchronize();
  std::vector<std::string> texts;
  for (uint32_t index = 1; is_leader() && index < count_ && !run_.is_aborted(); ++index) {
    Result<std::string> result = read_text_file(get_path(index));
    run_.record(result.get_status());
    if (result.is_ok()) texts.push_back(*std::move(result));
  }
  return texts;
}

fs::path ClientGroup::get_marker_path(uint32_t index) const {
  return directory_ / fmt::format("step-{}-{}", step_, index);
}

// A symbolic link appears together with its value, and does not wait for a throttled drive.
void ClientGroup::create_marker(const fs::path& path, uint64_t value) {
  if (::symlink(std::to_string(value).c_str(), path.c_str()) == 0) return;
  run_.record(make_system_error(errno, fmt::format("cannot create {}", path.string())));
}

uint64_t ClientGroup::wait_for_marker(uint32_t index) {
  fs::path value;
  const auto is_present = [&] {
    std::error_code error;
    if (fs::exists(directory_ / kAbortMarkerName, error))
      run_.record({ErrorCode::kInterrupted, "another client failed"});
    value = fs::read_symlink(get_marker_path(index), error);
    return !error;
  };
  if (!run_.wait_until(is_present, run_.get_seconds() + kMarkerTimeoutSeconds) && !run_.is_aborted()) {
    run_.record(make_error(ErrorCode::kTimeout, "client {} did not reach step {}", index, step_));
  }
  return std::strtoull(value.c_str(), nullptr, 10);
}

}  // namespace dcfs::bench
