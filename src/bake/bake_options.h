#pragma once

#include "base/system/stamp.h"
#include "base/units.h"
#include "scene/scene_part.h"

// What a bake may use, and how that is shared out.
namespace ferry {

struct BakeOptions {
  uint64_t memory = 2 * kGigabyte;  // For the whole process, the importer included.
  uint64_t region_size = 0;         // Zero: default_region_size of the scene's geometry.
  uint64_t already_held = 0;        // The part of `memory` that the process had before the bake.
  // These three are for a bake on a farm.
  uint64_t kept_source =
      0;  // The part of `memory` that keeps meshes, so as to read them only once.
  // This lets readers share a push with no shared file system. It is off because they then know
  // each other's files only by path, size and modification time, and a file is read again if its
  // share falls to another machine. Turn it on if the readers have copies. See
  // journal/many-readers.md and journal/bugs/copies-misses-edit.md.
  bool reads_copies = false;  // Whether each reader has its own copy of the files.
  bool lends_cache = true;    // To the importer: see SceneSink::cache.

  // Returns the part of a file's stamp that is the same for all readers.
  uint64_t common(const Stamp& stamp) const { return reads_copies ? stamp.of_copies : stamp.exact; }

  // Throws BadInput if there is too little.
  uint64_t working_memory() const;
  // The rest is for buffers, and for the tables of materials and prototypes.
  uint64_t importer_memory() const { return working_memory() * 2 / 3; }
  // For the tables of the importer and of the survey together. They only grow, so the allocator
  // wastes little on them. They may crowd out `kept_source`.
  uint64_t table_memory() const;
  // No more than the calling TBB arena has. Every thread that takes a turn keeps a stack and a
  // heap, so a small memory affords only a few.
  int affordable_threads() const;
  // The index is built in memory, once the bake has given up its own. Throws BadInput.
  void require_room_for_index(uint64_t regions, const ScenePart& whole) const;
};

// What stays resident to the end of a bake for each material, region, and image or prototype.
inline constexpr uint64_t kRecordMemory = 600;

}  // namespace ferry
