#pragma once

#include "import/usd/geometry.h"
#include "import/usd/memo_exchange.h"

namespace ferry::usd {

// Gathers the stubs of a stream into sources of meshes, and offers those to the sink. A source is
// stamped by the digests of its records, and is cut by a hash, so an edit changes only its own.
// Every reader of a stage gets the same sources, whichever units it had memos of.
class Stubs {
 public:
  // No record's tessellation may take more than `work_memory`.
  Stubs(std::shared_ptr<MemoExchange> memos, std::shared_ptr<const PartsByKey> parts,
        SceneSink& sink, uint64_t work_memory)
      : memos_(std::move(memos)),
        parts_(std::move(parts)),
        sink_(sink),
        work_memory_(work_memory) {}

  void add(const Record& stub, AssetKey prototype);
  // Call it once the memos are stored. It pours whatever the sink has declined.
  void finish();

 private:
  struct Group {
    MeshSource source;
    std::vector<BlobId> digests;
    std::map<std::string, const CagePart*> parts;  // By key.
  };

  void offer(Group group);

  const std::shared_ptr<MemoExchange> memos_;
  const std::shared_ptr<const PartsByKey> parts_;
  SceneSink& sink_;
  const uint64_t work_memory_;
  std::map<std::pair<AssetKey, bool>, Group> open_;  // By prototype, and whether it is animated.
  std::vector<MeshSource> declined_;
};

}  // namespace ferry::usd
