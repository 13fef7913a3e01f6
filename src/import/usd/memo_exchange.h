#pragma once

#include <mutex>
#include <unordered_map>

#include "bake/hull/spool.h"
#include "bake/plan/readers.h"
#include "base/system/temporary_file.h"
#include "import/usd/records.h"

namespace ferry::usd {

// What a push and the translator exchange so that a unit which has not changed is not read again
// (journal/usd-memos.md). The translator leaves a memo of each unit in the push's cache, and later
// replays it. A memo has only a stub of each record of geometry. The records themselves are spooled
// to a scratch folder if their unit is read, and otherwise fetched if the push turns out to need
// them, by another run of the translator.
class MemoExchange {
 public:
  // The cache must outlive it. No record may be larger than `limit`. Messages start with `file`.
  MemoExchange(Readers& cache, const std::filesystem::path& scratch, nlohmann::json request,
               std::string file, uint64_t limit);

  const nlohmann::json& request() const { return request_; }
  // Returns false if the record is not of one of its own kinds. Throws NoScratchRoom.
  bool take(const Record& record);
  // Answers any question, its own among them. Throws NoScratchRoom.
  std::string answer(const Json& question);
  // The translator cannot tell what some unit was read from, so none of its memos is stored.
  void doubt() { is_in_doubt_ = true; }
  // Call it once the translator has found that no file changed while it was read.
  void store_memos();

  // The rest are safe from many threads. The records that have been announced are fetched together.
  void announce(std::span<const BlobId> digests);
  void fetch_announced();
  // Throws BadInput if the stage no longer has it.
  Record read(const BlobId& digest);

 private:
  struct Place {
    const File* spool;
    uint64_t offset;
  };
  struct Memo {
    BlobId slot;
    uint64_t size;
  };

  // These turn any failure to write in the scratch folder into NoScratchRoom.
  void needing_room(const std::function<void()>& write) const;
  File replace_file(std::string_view name) const;
  [[noreturn]] void run_out_of_room(std::string_view why) const;

  void fetch();

  Readers& cache_;
  const Draft folder_;
  nlohmann::json request_;
  const std::string file_;
  const uint64_t limit_;
  std::vector<Memo> memos_;
  bool is_in_doubt_ = false;
  Spool values_of_memos_{folder_.path()};

  std::mutex mutex_;
  std::map<uint64_t, File> spools_;  // By the process that wrote each.
  std::unordered_map<BlobId, Place> places_;
  std::string wanted_;  // A digest on each line.
  std::exception_ptr failure_;
};

// The digest of a stub, or a memo's slot.
BlobId id_in(const Json& field);

}  // namespace ferry::usd
