#pragma once

#include <map>

#include "kv/key_value_store.h"
#include "proto/recovery.pb.h"

namespace dcfs {

// The keys of a small state, for a state machine that runs outside a replica.
class MemoryStore : public KeyValueTransaction {
 public:
  std::optional<std::string> get(std::string_view key) const override;
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override;
  void put(std::string_view key, std::string_view value) override;
  void erase(std::string_view key) override;

  void add_page(const proto::StatePage& page);
  std::vector<proto::StatePage> list_pages() const;

 private:
  std::map<std::string, std::string, std::less<>> pairs_;
};

}  // namespace dcfs
