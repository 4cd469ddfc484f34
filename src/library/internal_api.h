#pragma once

#include "dcfs/dcfs.h"

// What libdcfs exports only for the Python package, which contains the same version of it.
extern "C" {

// Opens the inode of a read-only file that was inherited through fork(), at the same position.
int dcfs_internal_reopen(dcfs_client* client, const dcfs_file* inherited_file, dcfs_file** file);
// Does what exit() does, for a process that is about to call _exit().
void dcfs_internal_disconnect_all(void);
// Returns the st_ino that a mount of feature level 2 reports for the file with `inode_number`.
uint64_t dcfs_internal_get_inode_id(uint64_t inode_number);
}
