#pragma once

#include <map>

#include "scene/blobs.h"
#include "scene/scene_index.h"
#include "shading/shot/shot.h"

namespace ferry::fuzz {

// Blobs in memory.
struct Blobs final : BlobSource, BlobSink {
  Bytes read(const BlobId& id) const override;
  void read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const override;
  std::string name_of(const BlobId& id) const override { return id.hex(); }
  BlobId put(ByteView blob) override;

  std::map<BlobId, Bytes> all;
};

// A baked scene, and a shot of it.
struct Specimen {
  // Renders a few dozen pixels, spread over the shot, as a worker would: first region by region in
  // little memory, and then through a top. A texture's pages pass their checksums here.
  void trace() const;

  Blobs blobs;
  BlobId index;
  Shot shot;
};

// The kernel probe's scene, which has every feature, in several regions.
const Specimen& sound_specimen();
// The same scene, with its prototype cut into regions.
const Specimen& cut_specimen();

// A forgery is four bytes that choose one of the specimen's blobs, and then what stands in its
// place. The blobs that name it are put right, so that every checksum holds.
Specimen forged_specimen(ByteView forgery);
// Those that change nothing: one for each blob.
std::vector<Bytes> faithful_forgeries();

}  // namespace ferry::fuzz
