#include "store/direct_reader.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "base/error.h"
#include "base/math/math.h"
#include "base/system/file.h"
#include "base/units.h"

namespace ferry {
namespace {

constexpr size_t kDirectBlockBytes = 4 * kKilobyte;
// A read of this much costs about the same as one of a block.
constexpr size_t kMaxRunBytes = 32 * kKilobyte;
// The queue is short because all the processes of a machine share a limit of 65,536
// (fs.aio-max-nr).
constexpr size_t kRunsAtOnce = 32;

uint64_t end_of(const Disk::Piece& piece) { return piece.offset + piece.into.size(); }

}  // namespace

// Whole blocks of one file, which cover some pieces.
struct DirectReader::Run {
  uint64_t start = 0;
  uint64_t end = 0;
  std::vector<Disk::Piece*> pieces;

  const std::string& name() const { return pieces.front()->name; }
};

DirectReader::~DirectReader() {
  if (queue_ != 0) syscall(SYS_io_destroy, queue_);
}

void DirectReader::read(const std::filesystem::path& root, std::span<Disk::Piece> pieces) {
  std::vector<Disk::Piece*> sorted;
  for (Disk::Piece& piece : pieces) {
    if (piece.into.size() <= kMaxRunBytes) sorted.push_back(&piece);
  }
  std::ranges::sort(sorted, {}, [](Disk::Piece* p) { return std::tie(p->name, p->offset); });
  std::vector<Run> runs;
  for (Disk::Piece* piece : sorted) {
    const uint64_t end = divide_up(end_of(*piece), kDirectBlockBytes) * kDirectBlockBytes;
    if (runs.empty() || runs.back().name() != piece->name || end > runs.back().start + kMaxRunBytes)
      runs.push_back({piece->offset / kDirectBlockBytes * kDirectBlockBytes});
    runs.back().end = max(runs.back().end, end);
    runs.back().pieces.push_back(piece);
  }

  const std::lock_guard lock(mutex_);
  if (queue_ == 0 && syscall(SYS_io_setup, kRunsAtOnce, &queue_) != 0) return;
  for (size_t first = 0; first < runs.size(); first += kRunsAtOnce)
    read_runs(root, std::span(runs).subspan(first, min(kRunsAtOnce, runs.size() - first)));
}

void DirectReader::read_runs(const std::filesystem::path& root, std::span<const Run> runs) {
  const CallTimer::Call call(timer_);
  size_t room = kDirectBlockBytes;
  for (const Run& run : runs) room += run.end - run.start;
  const auto buffer = std::make_unique_for_overwrite<uint8_t[]>(room);
  void* aligned = buffer.get();
  auto* next = static_cast<uint8_t*>(std::align(kDirectBlockBytes, 0, aligned, room));

  std::vector<File> files;
  std::array<uint8_t*, kRunsAtOnce> blocks{};
  std::array<iocb, kRunsAtOnce> reads{};
  std::vector<iocb*> queued;
  for (size_t i = 0; i < runs.size(); ++i) {
    if (i == 0 || runs[i].name() != runs[i - 1].name()) {
      const std::filesystem::path path = root / runs[i].name();
      files.emplace_back(path, open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
    }
    if (files.back().descriptor() < 0) continue;
    blocks[i] = next;
    next += runs[i].end - runs[i].start;
    reads[i] = {.aio_data = i,
                .aio_lio_opcode = IOCB_CMD_PREAD,
                .aio_fildes = static_cast<uint32_t>(files.back().descriptor()),
                .aio_buf = reinterpret_cast<uintptr_t>(blocks[i]),
                .aio_nbytes = runs[i].end - runs[i].start,
                .aio_offset = static_cast<int64_t>(runs[i].start)};
    queued.push_back(&reads[i]);
  }

  // The buffer must outlive every read that was started.
  for (long left = syscall(SYS_io_submit, queue_, queued.size(), queued.data()); left > 0;) {
    std::array<io_event, kRunsAtOnce> events{};
    const long count = syscall(SYS_io_getevents, queue_, left, left, events.data(), nullptr);
    FERRY_ASSERT(count >= 0 || errno == EINTR);
    for (const io_event& event : std::span(events).first(max(count, 0L))) {
      const Run& run = runs[event.data];
      for (Disk::Piece* piece : run.pieces) {
        piece->was_read = event.res >= static_cast<int64_t>(end_of(*piece) - run.start);
        if (piece->was_read)
          std::copy_n(blocks[event.data] + (piece->offset - run.start), piece->into.size(),
                      piece->into.data());
      }
      --left;
    }
  }
}

}  // namespace ferry
