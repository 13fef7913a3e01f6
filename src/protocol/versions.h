#pragma once

#include <cstdint>

// What lets one version of Ferry tell another. The tags of blobs are in base/formats.h, and the
// version of a tile's sums is FilmLayout::kFormat.
namespace ferry {

// Raise it with any change to the messages that an older node would misread.
inline constexpr uint32_t kProtocolVersion = 47;

// Raise it with any change that a client of the last version would misread, or be misread by. The
// Python client and the web page each have a copy.
inline constexpr uint32_t kApiVersion = 2;
inline constexpr const char* kApiVersionHeader = "ferry-api-version";

// Raise it if the last version must not act on this one's records of jobs and scenes.
inline constexpr uint32_t kRecordFormat = 1;
// That of a job whose shot has a key that d44ac740 lacks, until the job ends. That version then
// keeps it paused, where it would start it again and fail it.
inline constexpr uint32_t kFormatWithLaterKeys = 2;

}  // namespace ferry
