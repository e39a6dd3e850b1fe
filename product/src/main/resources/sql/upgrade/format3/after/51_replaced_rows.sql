-- Any role could insert into this table in format 2. A resolution at this office logs only rows with this office's origin.
DELETE FROM rowship.format1_replaced_row WHERE resolver_origin >> 48 <> ${office_id};
