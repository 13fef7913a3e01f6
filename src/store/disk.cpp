#include "store/disk.h"

#include <algorithm>

#include "base/error.h"
#include "base/units.h"

namespace ferry {

void Disk::verify(const std::string& name, uint64_t offset, ByteView written) {
  Bytes piece;
  try {
    flush(name);
    for (size_t done = 0; done < written.size(); done += piece.size()) {
      piece.resize(std::min<size_t>(kMegabyte, written.size() - done));
      read_at(name, offset + done, piece);
      if (!std::ranges::equal(piece, written.subspan(done, piece.size())))
        throw Failure("{}: does not read back as it was written", name);
    }
  } catch (const Error& error) {
    remove(name);
    throw Failure("{}", error.what());
  }
}

void Disk::require_room(uint64_t bytes) const {
  if (space().free_bytes < bytes) throw Failure("its disk is full");
}

}  // namespace ferry
