#pragma once

#include "coordinator/common/context.h"

namespace ferry {

// Reads again each blob and pack that is in doubt, ever less often, and lifts the doubt if it is
// sound. So a moment of wrong bytes costs only a moment. A listing cannot show damage, so the
// doubts that a reading confirms are recorded for the next leader.
class StoreInspector {
 public:
  static constexpr const char* kKey = "doubted";

  StoreInspector(LeaderContext& context, const Election::Entries& entries);

  // Call it once a tick.
  void review();

 private:
  enum class Finding { kSound, kUnsound, kUnknown };

  bool is_of_use(const std::string& key) const;
  void read_pack(const std::string& key, const Pack& pack);
  void read_blob(const StoredBlob& blob, uint64_t part, const std::shared_ptr<BlobHasher>& hasher);
  // `is_sound` runs off the loop.
  void read(const std::string& key, uint64_t bytes, const std::function<bool(ByteView)>& is_sound,
            const std::function<void(Finding)>& done);
  void conclude(const std::string& key, Finding finding);
  void record();

  LeaderContext& context_;
  std::string reviewed_to_;
  int readings_ = 0;
  std::string recorded_;
  bool has_news_ = false;
  Instant next_record_;
  Lifetime lifetime_;
};

}  // namespace ferry
