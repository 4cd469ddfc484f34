#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <optional>
#include <string>
#include <tuple>

#include "client/types/file_types.h"
#include "client/types/range_set.h"
#include "common/status.h"

namespace dcfs::client {

// The format of the state that a mount passes to its next program (docs/design/mount.md). A record is a field count
// and that many fields, and a reader keeps the default of each field that it does not get. So fields may only be
// appended. Increment this version in each release that does so: a program refuses a later version than its own.
inline constexpr uint64_t kStateVersion = 3;

// Saves or loads objects, so that one list of fields serves both directions. `Serializer` derives from it, and has an
// overload of transfer_record() for each type that is not handled here.
template <typename Serializer>
class StateArchive {
 public:
  // Returns the encoding of one record.
  std::string save(auto&&... fields) {
    transfer(fields...);
    return std::exchange(output_, {});
  }
  // `bytes` must come from save(), in a version of at most kStateVersion.
  void load(std::string_view bytes, auto&&... fields) {
    google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                                 static_cast<int>(bytes.size()));
    input_ = &input;
    transfer(fields...);
    input_ = nullptr;
  }

 protected:
  bool is_loading() const { return input_ != nullptr; }

  // Transfers one record. A field can also be a function, which transfers further records.
  void transfer(auto&&... fields) {
    size_t field_count = sizeof...(fields);
    transfer_value(field_count);
    DCFS_CHECK(field_count <= sizeof...(fields));
    size_t index = 0;
    ((index++ < field_count ? transfer_value(fields) : void()), ...);
  }

  // Returns a field for the keys of `map`. After each key, `transfer_entry(key)` creates and transfers its value.
  template <typename Map>
  auto make_map_field(Map& map, auto transfer_entry) {
    return [this, &map, transfer_entry] {
      size_t entry_count = map.size();
      transfer_value(entry_count);
      auto entry = map.begin();
      for (size_t index = 0; index < entry_count; ++index) {
        auto key = is_loading() ? typename Map::key_type() : (entry++)->first;
        transfer_value(key);
        transfer_entry(key);
      }
    };
  }

 private:
  friend Serializer;

  StateArchive() = default;

  template <typename T>
  void transfer_value(T& value) {
    if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      value = static_cast<T>(transfer_number(static_cast<uint64_t>(value)));
    } else if constexpr (std::invocable<T>) {
      value();
    } else if constexpr (std::derived_from<T, google::protobuf::MessageLite>) {
      std::string bytes = value.SerializeAsString();
      transfer_value(bytes);
      DCFS_CHECK(value.ParseFromString(bytes));
    } else if constexpr (requires { std::tuple_size<T>::value; }) {
      std::apply([this](auto&... elements) { this->transfer(elements...); }, value);
    } else if constexpr (requires { typename T::mapped_type; }) {
      make_map_field(value, [&](const auto& key) { transfer_value(value[key]); })();
    } else if constexpr (std::ranges::range<T>) {
      transfer_elements(value);
    } else {
      static_cast<Serializer&>(*this).transfer_record(value);
    }
  }

  template <typename T>
  void transfer_value(std::optional<T>& value) {
    if (transfer_number(value.has_value()) != 0) transfer_value(value ? *value : value.emplace(T()));
  }

  void transfer_value(std::string& text) {
    const uint64_t size = transfer_number(text.size());
    if (is_loading()) {
      DCFS_CHECK(input_->ReadString(&text, static_cast<int>(size)));
    } else {
      output_ += text;
    }
  }

  void transfer_value(Duration& duration) { duration = static_cast<int64_t>(transfer_number(duration / 1ns)) * 1ns; }

  // Both programs have the same monotonic clock.
  void transfer_value(TimePoint& time) {
    Duration duration = time.time_since_epoch();
    transfer_value(duration);
    time = TimePoint(duration);
  }

  void transfer_value(Status& status) {
    ErrorCode code = status.get_code();
    std::string message = status.get_message();
    transfer(code, message);
    status = {code, std::move(message)};
  }

  void transfer_value(Range& range) { transfer(range.begin, range.end); }

  void transfer_value(RangeSet& set) {
    std::vector<Range> runs;
    while (runs.size() < set.get_run_count()) {
      runs.push_back(set.find_run(set.find_next_begin(runs.empty() ? 0 : runs.back().end)));
    }
    transfer_value(runs);
    for (const Range run : runs) set.add(run);
  }

  void transfer_value(OpenFlags& flags) {
    transfer(flags.is_writable, flags.is_append, flags.is_direct, flags.is_synchronous, flags.may_dirty_pages,
             flags.is_executed);
  }

  template <typename Container>
  void transfer_elements(Container& container) {
    const uint64_t element_count = transfer_number(container.size());
    if (!is_loading()) {
      for (auto element : container) transfer_value(element);
      return;
    }
    for (uint64_t index = 0; index < element_count; ++index) {
      typename Container::value_type element{};
      transfer_value(element);
      container.insert(container.end(), std::move(element));
    }
  }

  uint64_t transfer_number(uint64_t number) {
    if (is_loading()) {
      DCFS_CHECK(input_->ReadVarint64(&number));
    } else {
      std::array<uint8_t, 10> bytes{};
      const uint8_t* end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(number, bytes.data());
      output_.append(reinterpret_cast<const char*>(bytes.data()), end - bytes.data());
    }
    return number;
  }

  google::protobuf::io::CodedInputStream* input_ = nullptr;
  std::string output_;
};

}  // namespace dcfs::client
