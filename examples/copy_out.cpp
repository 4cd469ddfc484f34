// Copies a file to standard output with batched reads: DCFS_CONFIG=client.toml example_copy_out /path > output
#include <algorithm>
#include <array>
#include <dcfs/dcfs.hpp>
#include <iostream>

namespace {

constexpr size_t kBatchSize = 16;
constexpr size_t kReadSize = 1 << 20;

void copy_file(const dcfs::Client& client, const std::string& path) {
  const dcfs::File file = client.open(path, O_RDONLY | O_DIRECT);
  const dcfs::ReadQueue queue = client.create_read_queue(kBatchSize);
  std::vector<char> buffer(kBatchSize * kReadSize);
  std::array<dcfs_read_request, kBatchSize> requests{};
  std::array<dcfs_read_completion, kBatchSize> completions{};
  for (size_t offset = 0;; offset += buffer.size()) {
    for (size_t index = 0; index < kBatchSize; ++index) {
      requests[index] = {.file = file.get(),
                         .buffer = &buffer[index * kReadSize],
                         .length = kReadSize,
                         .offset = static_cast<int64_t>(offset + index * kReadSize),
                         .user_data = index};
    }
    queue.submit(requests);
    std::ranges::sort(queue.wait(completions, kBatchSize), {}, &dcfs_read_completion::user_data);
    for (const auto& [index, result] : completions) {
      if (result < 0) throw dcfs::Error(static_cast<int>(-result), dcfs_get_error_message());
      std::cout.write(&buffer[index * kReadSize], result);
      if (result < static_cast<int64_t>(kReadSize)) return;
    }
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  try {
    copy_file(dcfs::Client(), arguments[1]);
  } catch (const dcfs::Error& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
  return std::cout.flush() ? 0 : 1;
}
