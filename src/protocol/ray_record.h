#pragma once

#include "store/byte_stream.h"

namespace ferry {

// A ray between two workers. Its first byte says which parts follow, and so how long it is:
//
//   a camera ray    9 bytes, since its pixel and sample are enough to make it again
//   a shadow ray   43, and 4 more if it ends
//   any other      48
//
// A path's best hit so far adds 18. Sites and places take two bytes each, or four if any needs it.
// Readers throw BadInput on what is malformed.
struct RayRecord {
  struct Extent {
    size_t bytes = 0;
    size_t rays = 0;
  };

  static void write(Bytes& out, const PathRay& path, const Hit& hit, Site cursor);
  static void write(Bytes& out, const ShadowRay& shadow, Site cursor);

  static bool is_shadow(const ByteReader& reader);
  // Both return the cursor: the first site of the ray's itinerary that it has not visited, or
  // kNoSite when its hit is final. With no hit either, it has yet to be cast. Of a camera ray, only
  // the pixel and the sample are filled in.
  static Site read(ByteReader& reader, PathRay& path, Hit& hit);
  static Site read(ByteReader& reader, ShadowRay& shadow);

  // The fewest whole records that have `bytes` between them, or else all.
  static Extent measure(ByteView records, size_t bytes);
};

}  // namespace ferry
