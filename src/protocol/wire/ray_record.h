#pragma once

#include "render/cast/carried_instances.h"
#include "scene/itinerary.h"
#include "store/byte_stream.h"

namespace ferry {

// A ray between two workers. Its first byte says which parts follow, and so how long it is:
//
//   a camera ray    9 bytes, since its pixel and sample are enough to make it again
//   a shadow ray   43, 4 more if it ends, and 1 more if its light has a group
//   any other      48
//
// A path's best hit so far adds 18, and a cursor's `clear` adds 2 unless it is infinite; it is
// rounded down. Its `passed` adds 4 unless it is zero. Sites and places take two bytes each, or
// four if any needs it.
//
// A ray among the instances of cut prototypes has a trailer: one byte that says what follows, 88
// for the instance of its hit, 8 for the id of its own instance, 8 for its place in the region's
// list, and 96 for each crossing.
//
// A ray with RayExtras has a trailer too. They take two bytes that say which of their 16-bit words
// are not zero, and 2 for each of those.
//
// So has a fine ray: 12 bytes for its excess, and 12 more for each instance that it carries.
//
// Readers throw BadInput on what is malformed, and ImpossibleRay on a ray that no path could make.
struct RayRecord {
  struct Extent {
    size_t bytes = 0;
    size_t rays = 0;
  };

  // The entries of the tracer's CarriedInstances that travel with a ray. Either may be null.
  struct Instances {
    const CarriedInstance* hit;
    const PendingInstances* pending;
  };

  static void write(Bytes& out, const PathRay& path, const Hit& hit, Cursor cursor,
                    Instances instances = {});
  static void write(Bytes& out, const ShadowRay& shadow, Cursor cursor, Instances instances = {});

  static bool is_shadow(const ByteReader& reader);
  // These two decode a ray. If the cursor names no site, the hit is final, or there is no hit and
  // the ray has yet to be cast. A camera ray gets only its pixel and sample. The ray's instances
  // are added to `carried`, and the hit and the cursor refer to them there.
  static Cursor read(ByteReader& reader, PathRay& path, Hit& hit, CarriedInstances& carried);
  static Cursor read(ByteReader& reader, ShadowRay& shadow, CarriedInstances& carried);

  // Measures the shortest prefix of whole records that has at least `bytes`, or else all of them.
  static Extent measure(ByteView records, size_t bytes);
};

}  // namespace ferry
