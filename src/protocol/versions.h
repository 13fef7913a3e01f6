#pragma once

#include <cstdint>

// What lets one version of Ferry tell another. The tags of blobs are in base/formats.h, and the
// version of a tile's sums is FilmLayout::kFormat.
namespace ferry {

// Raise it with any change to the messages that an older node would misread.
inline constexpr uint32_t kProtocolVersion = 49;

// Raise it with any change that a client of the last version would misread, or be misread by. The
// Python client and the web page each have a copy.
inline constexpr uint32_t kApiVersion = 2;
inline constexpr const char* kApiVersionHeader = "ferry-api-version";

// Raise it if the last release would misread or delete anything that this one keeps in etcd, on
// workers' disks or in the store. That release then refuses to lead the farm or restore its
// backups.
inline constexpr uint32_t kFarmFormat = 2;

// Each record of a job or a scene has this. A record without it is from before the first release.
inline constexpr uint32_t kRecordFormat = 1;
// Release 0.2.0 gave this format to some jobs. Their records are read like any others.
inline constexpr uint32_t kLatestJobFormat = 2;

}  // namespace ferry
